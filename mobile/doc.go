// Package mobile is package voucher for Android and iOS. It uses only the types that gobind
// can carry, so all of it is bound for Java and Objective-C:
//
//	gomobile bind -target android keelstone.example/keelstone/mobile
//
// Its calls block, so make them off the main thread. Package voucher says what each one does.
package mobile

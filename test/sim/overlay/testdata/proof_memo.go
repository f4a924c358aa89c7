package proof

import "sync"

const maxRemembered = 2048

type remembered[K comparable, V any] struct {
	mu    sync.Mutex
	known map[K]V
}

func (r *remembered[K, V]) get(key K, compute func() V) V {
	r.mu.Lock()
	defer r.mu.Unlock()
	value, ok := r.known[key]
	if !ok {
		if r.known == nil || len(r.known) == maxRemembered {
			r.known = map[K]V{}
		}
		value = compute()
		r.known[key] = value
	}
	return value
}

type signed struct {
	key       PublicKey
	message   string
	signature Signature
}

var (
	verdicts  remembered[signed, bool]
	treeRoots remembered[Roots, Hash]
)

func (k PublicKey) Verify(message []byte, signature Signature) bool {
	return verdicts.get(signed{k, string(message), signature}, func() bool { return k.verifyAfresh(message, signature) })
}

func (r *Roots) Root() Hash { return treeRoots.get(*r, r.rootAfresh) }

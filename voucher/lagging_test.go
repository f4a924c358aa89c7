package voucher

import (
	"context"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/sys/sockets"
	"keelstone.example/keelstone/proof"
)

// mirror returns a client that takes unconfirmed answers, of a server that only ever proves some states as they are now.
func (n *town) mirror(ids []proof.Hash) *client.Client {
	bundle, _, err := n.client.Prove(n.ctx, ids, 0)
	want(n, err, nil)
	server := &http.Server{Protocols: new(http.Protocols), Handler: connect.NewUnaryHandlerSimple("/Prove",
		func(context.Context, *pb.ProveRequest) (*pb.ProveResponse, error) {
			return &pb.ProveResponse{Bundle: must(bundle.Encode())}, nil
		})}
	server.Protocols.SetUnencryptedHTTP2(true)
	listener := must(sockets.Listen(new(net.ListenConfig), n.ctx, "tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	n.Cleanup(func() { _ = server.Close() })
	return n.connect(client.Options{Gateways: []string{"http://" + listener.Addr().String()}, MaxAge: time.Hour})
}

func aLaggingMirrorMakesNoVoucherCounterfeit(n *town) {
	bob, shop := n.wallet(), n.wallet()
	must(n.issuer.Issue(n.ctx, n.euro.Of(5), 1))
	gift := must(bob.Invoice(n.ctx, n.euro.Of(5)))
	lagging := n.mirror(must(parsePayment(n.sign(n.issuer, gift))).deal.ids())
	want(n, gift.Collect(n.ctx, n.sign(n.issuer, gift)), nil)
	sale := must(shop.Invoice(n.ctx, n.euro.Of(5)))
	payment := n.sign(bob, sale)
	shop.client, bob.client = lagging, lagging
	want(n, sale.Collect(n.ctx, payment), ErrUnsettled)
	want(n, second(bob.Export(n.ctx, bob.Vouchers()[0].ID)), proof.ErrStale)
	shop.client = n.client
	want(n, sale.Collect(n.ctx, payment), nil)
}

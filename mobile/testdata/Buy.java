import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import mobile.*;

/** Pays through the Java binding, with a key of Java's as the chip. Its arguments are network.json and a folder. */
public class Buy {
    public static void main(String[] args) throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        KeyPair key = generator.generateKeyPair();
        Chip chip = new Chip() {
            public byte[] publicKey() {
                return key.getPublic().getEncoded();
            }

            public byte[] signDigest(byte[] digest) throws Exception {
                Signature signer = Signature.getInstance("NONEwithECDSA");
                signer.initSign(key.getPrivate());
                signer.update(digest);
                return signer.sign();
            }
        };
        Client client = Mobile.connect(Files.readAllBytes(Path.of(args[0])), "", args[1]);
        Store store = Mobile.folderStore(args[1]);
        Wallet shop = client.openWallet(Mobile.randomSeed(), store, null);
        Wallet phone = client.openWallet(Mobile.randomSeed(), store, chip);
        Terms euro = new Terms(shop.issuer(), "EUR", 0);
        shop.issue(euro, 10, 10);
        Sale topUp = phone.invoice(euro, 100);
        topUp.collect(shop.sign(Mobile.parseInvoice(topUp.invoice())));

        Sale sale = shop.invoice(euro, 97);
        long began = System.nanoTime();
        byte[] payment = phone.sign(Mobile.parseInvoice(sale.invoice()));
        long signed = System.nanoTime();
        sale.collect(payment);
        System.out.printf("ten vouchers: signed in %d ms, collected in %d ms%n", (signed - began) / 1_000_000, (System.nanoTime() - signed) / 1_000_000);
        phone.awaitPayment(payment);
        String again = "";
        try {
            sale.collect(payment);
        } catch (Exception e) {
            again = e.getMessage();
        }
        if (phone.balance(euro) != 3 || !again.startsWith("[closed]")) {
            throw new AssertionError("the phone has " + phone.balance(euro) + ", and a second collect says: " + again);
        }
        System.exit(0);
    }
}

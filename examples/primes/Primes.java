import java.math.BigInteger;

/** Finds the primes that follow 10^300. */
public class Primes {
    public static void main(String[] arguments) throws Exception {
        BigInteger start = BigInteger.TEN.pow(300);
        long offset = 0;
        while (offset < 1_000_000) {
            offset = start.add(BigInteger.valueOf(offset)).nextProbablePrime().subtract(start).longValue();
            System.out.println("10^300 + " + offset);
        }
    }
}

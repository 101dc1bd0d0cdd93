import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;

/** Finds the primes that follow 10^300, and offers a safe point after each. */
public class Primes {
    static void safePoint() throws Exception {
        System.out.flush();
        String path = System.getenv("TIDEPOOL_SAFE_POINT");
        if (path != null) Files.readAllBytes(Path.of(path));
    }

    public static void main(String[] arguments) throws Exception {
        Path state = Path.of("state.txt");
        BigInteger start = BigInteger.TEN.pow(300);
        long offset = Files.exists(state) ? Long.parseLong(Files.readString(state)) : 0;
        while (offset < 1_000_000) {
            offset = start.add(BigInteger.valueOf(offset)).nextProbablePrime().subtract(start).longValue();
            System.out.println("10^300 + " + offset);
            Files.writeString(state, Long.toString(offset));
            safePoint();
        }
    }
}

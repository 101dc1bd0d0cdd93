#: debian = ["openjdk-17-jdk-headless"]
#: cores = 2
#: mask = ['^Picked up JAVA_TOOL_OPTIONS.*\n']  # by which the pool tells Java the job's size
cat >Primes.java <<'END'
import java.math.BigInteger;
import java.util.stream.IntStream;

public class Primes {
    public static void main(String[] arguments) {
        IntStream.range(1000, 1400).boxed().toList().forEach(bits -> System.out.println(
            IntStream.of(3, 5).parallel().mapToObj(n -> BigInteger.valueOf(n).shiftLeft(bits).nextProbablePrime()).toList()));
    }
}
END
javac Primes.java
java Primes

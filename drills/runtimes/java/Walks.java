import java.nio.file.*;
import java.util.*;
import java.util.stream.*;

/** Makes gigabytes of garbage on the common pool, with the heap and the threads that the JVM chooses. */
public class Walks {
    public static void main(String[] arguments) throws Exception {
        Path state = Path.of("state");
        String[] saved = (Files.exists(state) ? Files.readString(state) : "0 0").split(" ");
        long total = Long.parseLong(saved[1]);
        for (int round = Integer.parseInt(saved[0]) + 1; round <= 60; round++) {
            long seed = round * 100L;
            total += IntStream.range(0, 24).parallel().mapToLong(part -> median(seed + part)).sum();
            System.out.println(round + " " + total);
            Files.writeString(state, round + " " + total);
            Files.readAllBytes(Path.of(System.getenv("TIDEPOOL_SAFE_POINT")));
        }
        Files.writeString(Path.of("answer"), total + "\n");
    }

    static long median(long seed) {
        List<Integer> steps = new Random(seed).ints(120_000).boxed().sorted().toList();
        return steps.get(steps.size() / 2);
    }
}

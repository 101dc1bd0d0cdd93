import java.sql.*;
import java.util.Random;

/** An in-memory H2 database of two million rows, with random transfers and range queries. */
public class Bank {
    static final int ROWS = 2_000_000;

    public static void main(String[] args) throws SQLException {
        Random random = new Random(1);
        Connection db = DriverManager.getConnection("jdbc:h2:mem:bank");
        db.createStatement().execute("create table a(id int primary key, name varchar(40), balance bigint, score double)");
        PreparedStatement add = db.prepareStatement("insert into a values(?,?,?,?)");
        for (int id = 0; id < ROWS; id++) {
            add.setInt(1, id);
            add.setString(2, "holder-" + Long.toString(random.nextLong(), 36));
            add.setLong(3, random.nextInt(1_000_000));
            add.setDouble(4, random.nextGaussian());
            add.execute();
        }
        PreparedStatement move = db.prepareStatement("update a set balance = balance + ? where id = ?");
        PreparedStatement sum = db.prepareStatement("select sum(balance) from a where id between ? and ?");
        for (long step = 0; ; step++) {
            long total = 0;
            for (int turn = 0; turn < 10_000; turn++) {
                int id = random.nextInt(ROWS);
                move.setInt(1, random.nextInt(200) - 100);
                move.setInt(2, id);
                move.execute();
                sum.setInt(1, id);
                sum.setInt(2, id + 50);
                try (ResultSet rows = sum.executeQuery()) {
                    rows.next();
                    total += rows.getLong(1);
                }
            }
            System.out.println("step " + step + " " + total);
        }
    }
}

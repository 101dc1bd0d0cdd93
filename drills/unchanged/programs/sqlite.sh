#: debian = ["sqlite3"]
{
    echo 'create table t(k, v); create index by_v on t(v);'
    for n in $(seq 30); do
        echo "insert into t select value, hex(sha3(value * $n)) from generate_series(1, 40000);"
        echo "delete from t where k % 7 = $n % 7; select count(distinct substr(v, 9, 5)) from t;"
    done
    echo 'vacuum; pragma integrity_check;'
} | sqlite3 results.db

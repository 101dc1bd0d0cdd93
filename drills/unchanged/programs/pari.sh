#: debian = ["pari-gp"]
echo 'for(n = 1, 8, print(factor(nextprime(n * 10^29) * nextprime(7^36 * n))))' | gp -q -s 100M

#: debian = ["octave"]
cat >lorenz.m <<'END'
rand("seed", 1);
for n = 1:40
  path = lsode(@(x, t) [10 * (x(2) - x(1)); x(1) * (28 - x(3)) - x(2); x(1) * x(2) - 8 / 3 * x(3)], rand(3, 1), 0:150);
  printf("%d %.17g %.17g\n", n, path(end, 1), max(svd(rand(400))));
end
END
octave lorenz.m

# A Fortran program with a scratch unit runs on while its binary is rebuilt, and its log and input are removed.
#: debian = ["gfortran"]
cat >sim.f90 <<'END'
real :: big(20000000)
open(10, status='scratch', access='direct', recl=8); open(11, file='input'); open(12, file='old/log')
do i = 1, 15
    read(11, *) n; big(i * 1000000) = n; write(10, rec=i) n; write(12, *) n; flush(12); call sleep(1)
end do
do i = 1, 15
    read(10, rec=i) n; print *, n, sum(big)
end do
end
END
seq 15 >input; mkdir old; gfortran -o /tmp/sim sim.f90
/tmp/sim &
sleep 2; gfortran -O2 -o /tmp/sim sim.f90
sleep 2; sed -i s/1/2/ input
sleep 2; ln old/log kept; rm -r old
wait $!

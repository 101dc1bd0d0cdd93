#: conda = ["julia"]
#: cores = 2
cat >eigen.jl <<'END'
using Distributed
addprocs(2)
@everywhere using LinearAlgebra, Random
foreach(println, pmap(n -> eigmax(Symmetric(randn(Xoshiro(n), 600, 600))), 1:1000))
END
julia eigen.jl

#: debian = ["mrbayes"]
#: inputs = ["invent.py"]
#: mask = ['ID: \d+', ' -- \d+:\d\d:\d\d', 'Analysis (completed in|used).*', '([Ss]eed|stamp).* = \d{5,}']
python3 invent.py nexus 20 1000 >genes.nex
echo 'begin mrbayes; set autoclose=yes seed=1 swapseed=1; lset nst=6 rates=gamma; mcmc ngen=80000; sump; sumt; end;' >>genes.nex
mb genes.nex

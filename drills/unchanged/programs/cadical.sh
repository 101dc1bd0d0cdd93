#: debian = ["cadical"]
#: inputs = ["invent.py"]
python3 invent.py cnf 310 1370 >formula.cnf
cadical -q formula.cnf proof.drat || echo "exit $?"

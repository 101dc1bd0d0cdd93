#: debian = ["cadical"]
#: inputs = ["invent.py"]
python3 invent.py cnf 290 1280 >formula.cnf
cadical -q formula.cnf proof.drat || echo "exit $?"

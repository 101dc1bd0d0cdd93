# Rotated logs, a shelf, a mapped array, an unnamed file, a profiler's timer, and a manager.
#: debian = ["python3-numpy"]
cat >run.py <<'END'
import faulthandler, logging.handlers, multiprocessing, shelve, signal, tempfile, time
import numpy

if __name__ == "__main__":
    logging.basicConfig(level="INFO", handlers=[
        logging.handlers.RotatingFileHandler("run.log", maxBytes=900, backupCount=99),
        logging.handlers.WatchedFileHandler("watched.log", "w"),
    ])
    faulthandler.dump_traceback_later(600)
    ticks = []
    signal.signal(signal.SIGPROF, lambda *_: ticks.append(1))
    signal.setitimer(signal.ITIMER_PROF, 0.005, 0.005)
    grid = numpy.memmap("grid", "f8", "w+", shape=(400, 4000))
    with multiprocessing.get_context("forkserver").Manager() as manager, shelve.open("/tmp/shelf") as shelf, tempfile.TemporaryFile() as spill:
        shared = manager.list()
        for n in range(400):
            began, ticks[:] = time.process_time(), []
            while len(ticks) < 2: pass
            assert time.process_time() > began
            grid[n] += n; shelf[str(n)] = n; shared.append(n); spill.write(bytes([n % 256]) * 9000)
            logging.info("step %d", n)
            time.sleep(0.02)
        spill.seek(0)
        print(sum(shared), sum(shelf.values()), sum(spill.read()))
    signal.setitimer(signal.ITIMER_PROF, 0)
END
python3 run.py

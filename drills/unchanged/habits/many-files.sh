python3 - <<'END'
import os, shutil, time
os.mkdir("frames")
for n in range(20000):
    with open(f"frames/{n}", "w") as file: print(n, file=file)
total = 0
for entry in os.scandir("frames"):
    total += int(open(entry).read()); os.unlink(entry); time.sleep(0.0005)
print(total, os.listdir("frames"))
END

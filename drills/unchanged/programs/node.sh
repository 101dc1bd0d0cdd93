#: conda = ["nodejs"]
#: cores = 2
cat >keys.js <<'END'
const { Worker, isMainThread, parentPort } = require("worker_threads");
const scrypt = require("util").promisify(require("crypto").scrypt);
if (isMainThread) new Worker(__filename).on("message", console.log);
else (async () => { for (let n = 0; n < 500; n++) parentPort.postMessage((await scrypt(`${n}`, "salt", 16)).toString("hex")) })();
END
node keys.js

// Runs idempotent kafkajs producers whose calls of `send` overlap, and whose connections lose responses.
// Prints the key and the value of each acknowledged record. All values of a key differ.
const { connect } = require("node:net");
const { Kafka, logLevel } = require("kafkajs");

const PRODUCE_API_KEY = 0;
const CALLER_COUNT = 4;
const { addresses, token, topic, producer_count, send_count, loss_interval } = JSON.parse(process.argv[2]);

// Each `loss_interval`th Produce request gets the end of its connection instead of its response.
// The next connection then fails, so that the producer tries the other gateway.
function createSocketFactory() {
  let [requestCount, failsNextConnection] = [0, false];
  return ({ host, port, onConnect }) => {
    const socket = connect({ host, port }, onConnect);
    if (failsNextConnection) socket.destroy(new Error("the connection is refused"));
    failsNextConnection = false;
    const write = socket.write.bind(socket);
    socket.write = (frame, ...rest) => {
      if (frame.readInt16BE(4) === PRODUCE_API_KEY && ++requestCount % loss_interval === 0) {
        socket.removeAllListeners("data");
        socket.once("data", () => {
          failsNextConnection = true;
          socket.destroy(new Error("the response is lost"));
        });
      }
      return write(frame, ...rest);
    };
    return socket;
  };
}

async function runProducer(index) {
  const kafka = new Kafka({
    brokers: index % 2 === 0 ? addresses : [...addresses].reverse(),
    sasl: { mechanism: "plain", username: "any", password: token },
    logLevel: logLevel.NOTHING,
    socketFactory: createSocketFactory(),
    retry: { initialRetryTime: 5, maxRetryTime: 50 },
  });
  const producer = kafka.producer({ idempotent: true, retry: { retries: Number.MAX_SAFE_INTEGER } });
  await producer.connect();
  const key = `m${index}`;
  let sentCount = 0;
  const sendRecords = async () => {
    while (sentCount < send_count) {
      const value = `${sentCount++}`;
      try {
        await producer.send({ topic, messages: [{ key, value }] });
        console.log(`${key}:${value}`);
      } catch (error) {
        console.error(`${key}:${value}: ${error.message}`);
        await new Promise((resolve) => setTimeout(resolve, 20));
      }
    }
  };
  await Promise.all(Array.from({ length: CALLER_COUNT }, sendRecords));
  await producer.disconnect();
}

Promise.all(Array.from({ length: producer_count }, (_, index) => runProducer(index))).then(() =>
  // kafkajs leaves the sockets of replaced brokers open.
  process.stdout.write("", () => process.exit()),
);

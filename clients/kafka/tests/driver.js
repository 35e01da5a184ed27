// Runs kafkajs with its default settings. It has the interface of driver.py, without LIBRARY.
const { readFileSync } = require("node:fs");
const { CompressionTypes, Kafka, logLevel } = require("kafkajs");

const [mode, encodedOptions] = process.argv.slice(2);
const options = JSON.parse(encodedOptions);
const { topic } = options;
const kafka = new Kafka({
  brokers: options.address.split(","),
  sasl: { mechanism: "plain", username: "any", password: options.token },
  ssl: options.ca_file && { ca: [readFileSync(options.ca_file)] },
  logLevel: logLevel.WARN,
  logCreator: () => (entry) => console.error(JSON.stringify(entry.log)),
});

async function produceLines() {
  const producer = kafka.producer({ idempotent: options.is_idempotent });
  const compression = options.codec && CompressionTypes.GZIP;
  await producer.connect();
  let remainder = "";
  for await (const chunk of process.stdin) {
    const lines = (remainder + chunk).split("\n");
    remainder = lines.pop();
    const messages = lines
      .map((line) => line.split(":"))
      .map(([key, value]) => ({ key: key || null, value }));
    if (messages.length > 0) await producer.send({ topic, compression, messages });
  }
  await producer.disconnect();
}

async function printRecords() {
  const consumer = kafka.consumer({ groupId: options.group });
  process.on("SIGTERM", () => consumer.disconnect());
  await consumer.connect();
  await consumer.subscribe({ topic, fromBeginning: true });
  await consumer.run({
    eachMessage: async ({ message }) => {
      const headers = Object.entries(message.headers).map((header) => header.join("="));
      console.log(`${message.key}:${message.value ?? "NULL"}:${headers}`);
    },
  });
}

({ produce: produceLines, consume: printRecords })[mode]();

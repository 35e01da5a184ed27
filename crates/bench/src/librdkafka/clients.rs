//! Safe wrappers around one producer and one consumer.

use std::{
    collections::BTreeMap,
    ffi::{CStr, CString, c_int},
    ptr,
};

use tailfold_kafka::OUTPUT_TOPIC_SUFFIX;
use tailfold_protocol::records::KeyedOutputBatch;
use tokio::sync::watch;

use super::library::{ClientKind, Handle, Librdkafka, Message};
use crate::kafka_client::convert_record;

const POLL_TIMEOUT_MS: c_int = 100;
const ANY_PARTITION: i32 = -1;
/// `RD_KAFKA_MSG_F_COPY | RD_KAFKA_MSG_F_BLOCK`.
const PRODUCE_FLAGS: c_int = 0x2 | 0x4;
const FULL_BATCH_BYTES: usize = 16 << 10;

/// An idempotent producer with otherwise default settings. Its one partition orders the deliveries.
pub struct LibrdkafkaProducer {
    library: &'static Librdkafka,
    topic: Handle,
    sent_count: u64,
    /// The count of acknowledged records, or the first error code.
    deliveries: watch::Receiver<Result<u64, c_int>>,
}

impl LibrdkafkaProducer {
    pub fn start(library: &'static Librdkafka, app_name: &str) -> anyhow::Result<Self> {
        let client =
            library.create_client(ClientKind::Producer, "enable.idempotence=true".into())?;
        let (functions, name) = (&library.functions, CString::new(app_name)?);
        // SAFETY: `client` is not yet destroyed, and `name` is terminated.
        let (topic, queue) = unsafe {
            (
                (functions.topic_new)(client, name.as_ptr(), ptr::null_mut()),
                (functions.queue_get_main)(client),
            )
        };
        anyhow::ensure!(
            !topic.0.is_null(),
            "librdkafka refused the settings of topic {app_name:?}"
        );
        let (sender, deliveries) = watch::channel(Ok(0));
        std::thread::spawn(move || {
            let mut total = Ok(0);
            while sender.send(total).is_ok() {
                total = count_deliveries(library, queue).and_then(|count| Ok(total? + count));
            }
            // SAFETY: the producer has dropped its receiver, so nothing uses the handles.
            unsafe {
                (functions.queue_destroy)(queue);
                (functions.topic_destroy)(topic);
                (functions.destroy)(client);
            }
        });
        Ok(Self { library, topic, sent_count: 0, deliveries })
    }

    /// Blocks while librdkafka's queue is full. The future resolves when all records are acknowledged.
    pub fn produce_records<'a, I: Iterator<Item = (&'a str, &'a [u8])>>(
        &mut self,
        mut records: I,
    ) -> futures_util::future::BoxFuture<'static, anyhow::Result<()>> {
        let library = self.library;
        let result = records.try_for_each(|(key, data)| {
            self.sent_count += 1;
            // SAFETY: `topic` is not yet destroyed, and the call copies both slices.
            unsafe {
                match (library.functions.produce)(
                    self.topic,
                    ANY_PARTITION,
                    PRODUCE_FLAGS,
                    data.as_ptr(),
                    data.len(),
                    key.as_ptr(),
                    key.len(),
                    ptr::null_mut(),
                ) {
                    0 => Ok(()),
                    _ => library.check_error_code((library.functions.last_error)()),
                }
            }
        });
        let (mut deliveries, sent_count) = (self.deliveries.clone(), self.sent_count);
        Box::pin(async move {
            result?;
            let total =
                *deliveries.wait_for(|total| !total.is_ok_and(|count| count < sent_count)).await?;
            library.check_error_code(total.err().unwrap_or(0))
        })
    }
}

/// Waits for one event and returns the number of records that it acknowledges.
fn count_deliveries(library: &Librdkafka, queue: Handle) -> Result<u64, c_int> {
    let functions = &library.functions;
    // SAFETY: `queue` is not yet destroyed, and the messages are read before their event is.
    unsafe {
        let event = (functions.queue_poll)(queue, POLL_TIMEOUT_MS);
        if event.0.is_null() {
            return Ok(0);
        }
        let mut messages = std::iter::from_fn(|| (functions.event_message_next)(event).as_ref());
        let result = messages.try_fold(0, |count, message| {
            if message.error_code == 0 { Ok(count + 1) } else { Err(message.error_code) }
        });
        (functions.event_destroy)(event);
        result
    }
}

/// A consumer of assigned partitions with default settings, which commit its offsets every 5 s.
pub struct LibrdkafkaConsumer {
    library: &'static Librdkafka,
    client: Handle,
}

impl LibrdkafkaConsumer {
    /// `offsets` is by partition.
    pub fn start(
        library: &'static Librdkafka,
        app_name: &str,
        offsets: &BTreeMap<i32, i64>,
    ) -> anyhow::Result<Self> {
        let client =
            library.create_client(ClientKind::Consumer, "group.id=tailfold-bench".into())?;
        let (functions, topic) =
            (&library.functions, CString::new(format!("{app_name}{OUTPUT_TOPIC_SUFFIX}"))?);
        // SAFETY: `client` is valid, and the calls copy `topic` and `list`.
        let error_code = unsafe {
            let list = (functions.topic_partition_list_new)(0);
            for (partition, offset) in offsets {
                (functions.topic_partition_list_add)(list, topic.as_ptr(), *partition);
                (functions.topic_partition_list_set_offset)(
                    list,
                    topic.as_ptr(),
                    *partition,
                    *offset,
                );
            }
            let error_code = (functions.assign)(client, list);
            (functions.topic_partition_list_destroy)(list);
            error_code
        };
        library.check_error_code(error_code).map(|()| Self { library, client })
    }

    /// Blocks briefly for the first output, and adds those that are already received.
    pub fn poll_outputs(&self) -> anyhow::Result<KeyedOutputBatch> {
        let (functions, mut outputs) = (&self.library.functions, KeyedOutputBatch::default());
        while outputs.get_size_bytes() < FULL_BATCH_BYTES {
            let timeout_ms = if outputs.is_empty() { POLL_TIMEOUT_MS } else { 0 };
            // SAFETY: `client` is not yet destroyed, and the message is copied before it is.
            unsafe {
                let message = (functions.consumer_poll)(self.client, timeout_ms);
                if message.is_null() {
                    break;
                }
                let result = self.copy_message(message, &mut outputs);
                (functions.message_destroy)(message);
                result?;
            }
        }
        Ok(outputs)
    }

    /// # Safety
    ///
    /// `pointer` must be a message from `consumer_poll` that is not yet destroyed.
    unsafe fn copy_message(
        &self,
        pointer: *const Message,
        outputs: &mut KeyedOutputBatch,
    ) -> anyhow::Result<()> {
        let (functions, mut headers) = (&self.library.functions, Handle(ptr::null_mut()));
        // SAFETY: the message owns its key, its value and its headers, each with the reported length.
        unsafe {
            self.library.check_error_code((*pointer).error_code)?;
            self.library.check_error_code((functions.message_headers)(pointer, &mut headers))?;
            let borrow_bytes = |data: *const u8, length| {
                (!data.is_null()).then(|| std::slice::from_raw_parts(data, length))
            };
            let get_header = |index| {
                let (mut name, mut value, mut length) = (ptr::null(), ptr::null(), 0);
                let error_code =
                    (functions.header_get_all)(headers, index, &mut name, &mut value, &mut length);
                (error_code == 0)
                    .then(|| (CStr::from_ptr(name).to_bytes(), borrow_bytes(value, length)))
            };
            let find_header = |name: &str| {
                (0..).map_while(get_header).find(|header| header.0 == name.as_bytes())?.1
            };
            let Message { offset, key, key_length, value, value_length, .. } = *pointer;
            let fields = (offset, borrow_bytes(key, key_length), borrow_bytes(value, value_length));
            outputs.push(&convert_record(fields, find_header)?);
        }
        Ok(())
    }
}

impl Drop for LibrdkafkaConsumer {
    fn drop(&mut self) {
        // SAFETY: no message or other handle of `client` remains.
        unsafe { (self.library.functions.destroy)(self.client) }
    }
}

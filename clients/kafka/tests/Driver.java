import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.StringReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListGroupsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Runs Apache Kafka's Java client with its default settings.
 *
 * <p>usage: Driver produce|consume|administer TOPIC NAME=VALUE...
 *
 * <p>The producer and the consumer have the interface of driver.py. The administrator answers each
 * `COMMAND GROUP` or `get_setting NAME` line of stdin with one line, and fails at the first error.
 */
public class Driver {
  public static void main(String[] arguments) throws Exception {
    var config = new Properties();
    var settings = List.of(arguments).subList(2, arguments.length);
    config.load(new StringReader(String.join("\n", settings)));
    var lines = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    switch (arguments[0]) {
      case "produce" -> produceLines(config, arguments[1], lines);
      case "consume" -> printRecords(config, arguments[1]);
      case "administer" -> runCommands(config, arguments[1], lines);
      default -> throw new IllegalArgumentException("unknown mode " + arguments[0]);
    }
  }

  static void produceLines(Properties config, String topic, BufferedReader lines) throws Exception {
    var serializer = new StringSerializer();
    try (var producer = new KafkaProducer<>(config, serializer, serializer)) {
      var results = new ArrayList<Future<?>>();
      for (String line; (line = lines.readLine()) != null; ) {
        var fields = line.split(":");
        var key = fields[0].isEmpty() ? null : fields[0];
        results.add(producer.send(new ProducerRecord<>(topic, key, fields[1])));
      }
      for (var result : results) {
        result.get();
      }
    }
  }

  static void printRecords(Properties config, String topic) {
    var stopping = new CompletableFuture<Void>();
    // A shutdown hook could not tell SIGTERM from a failure, and would set the exit code to 143.
    sun.misc.Signal.handle(new sun.misc.Signal("TERM"), signal -> stopping.complete(null));
    config.put("auto.offset.reset", "earliest");
    var deserializer = new StringDeserializer();
    try (var consumer = new KafkaConsumer<>(config, deserializer, deserializer)) {
      consumer.subscribe(List.of(topic));
      while (!stopping.isDone()) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          var headers = new StringJoiner(",");
          for (var header : record.headers()) {
            headers.add(header.key() + "=" + new String(header.value(), UTF_8));
          }
          var value = record.value() == null ? "NULL" : record.value();
          System.out.println(record.key() + ":" + value + ":" + headers);
        }
      }
    }
  }

  static void runCommands(Properties config, String topic, BufferedReader lines) throws Exception {
    try (var admin = Admin.create(config)) {
      for (String line; (line = lines.readLine()) != null; ) {
        var fields = line.split(" ");
        System.out.println(
            fields[0].equals("get_setting")
                ? getSetting(admin, topic, fields[1])
                : runCommand(admin, topic, fields[0], fields[1]));
      }
    }
  }

  static Object runCommand(Admin admin, String topic, String command, String group)
      throws Exception {
    return switch (command) {
      case "is_listed" ->
          admin.listGroups(ListGroupsOptions.forConsumerGroups()).all().get().stream()
              .anyMatch(listing -> listing.groupId().equals(group));
      case "count_members" ->
          admin.describeConsumerGroups(List.of(group)).all().get().get(group).members().size();
      case "measure_lag" -> measureLag(admin, topic, group);
      case "delete" -> admin.deleteConsumerGroups(List.of(group)).all().thenApply(none -> true).get();
      case "count_offsets" ->
          admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get().size();
      case "delete_offset" -> deleteOffset(admin, new TopicPartition(topic, 0), group);
      case "remove_members" -> {
        var options = new RemoveMembersFromConsumerGroupOptions();
        yield admin.removeMembersFromConsumerGroup(group, options).all().thenApply(none -> true).get();
      }
      default -> throw new IllegalArgumentException("unknown command " + command);
    };
  }

  static String getSetting(Admin admin, String topic, String name) throws Exception {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return admin.describeConfigs(List.of(resource)).all().get().get(resource).get(name).value();
  }

  /** Returns "deleted", or the class of the error. */
  static String deleteOffset(Admin admin, TopicPartition partition, String group) throws Exception {
    try {
      admin.deleteConsumerGroupOffsets(group, Set.of(partition)).all().get();
      return "deleted";
    } catch (ExecutionException error) {
      return error.getCause().getClass().getSimpleName();
    }
  }

  /** Returns the sum of the distances from the group's committed offsets to the partitions' ends. */
  static long measureLag(Admin admin, String topic, String group) throws Exception {
    var committed = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
    var description = admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic);
    Map<TopicPartition, OffsetSpec> queries =
        description.partitions().stream()
            .map(partition -> new TopicPartition(topic, partition.partition()))
            .collect(Collectors.toMap(partition -> partition, partition -> OffsetSpec.latest()));
    long lag = 0;
    for (var end : admin.listOffsets(queries).all().get().entrySet()) {
      var offset = committed.get(end.getKey());
      var distance = end.getValue().offset() - (offset == null ? 0 : offset.offset());
      if (distance < 0) {
        throw new IllegalStateException(offset + " is committed beyond the end " + end);
      }
      lag += distance;
    }
    return lag;
  }
}

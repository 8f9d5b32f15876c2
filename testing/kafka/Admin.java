import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;

/** The calls that librdkafka lacks: `BROKERS reassign NODE` for partition 0, or `BROKERS quota BYTES`. */
class Admin {
  public static void main(String[] words) throws Exception {
    int number = Integer.parseInt(words[2]);
    try (var admin = AdminClient.create(Map.of("bootstrap.servers", words[0]))) {
      if (words[1].equals("reassign")) {
        var replicas = Optional.of(new NewPartitionReassignment(List.of(number)));
        admin.alterPartitionReassignments(Map.of(new TopicPartition("trades", 0), replicas)).all().get();
      } else {
        var client = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "rootbook"));
        var rate = new ClientQuotaAlteration.Op("consumer_byte_rate", (double) number);
        admin.alterClientQuotas(List.of(new ClientQuotaAlteration(client, List.of(rate)))).all().get();
      }
    }
  }
}

package rootbook;

import static rootbook.Refused.require;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A JSON value, with typed access that makes no conversions. */
final class Json {
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final int MOST_DEPTH = 32;

  private final JsonToken kind;
  private final String scalar;
  private final List<Json> items = new ArrayList<>();
  private final Map<String, Json> members = new HashMap<>();

  private Json(JsonParser parser, int depth) throws IOException {
    require(depth < MOST_DEPTH, "the JSON is nested too deeply");
    kind = parser.currentToken();
    scalar = parser.getText();
    while (kind == JsonToken.START_ARRAY && parser.nextToken() != JsonToken.END_ARRAY) {
      items.add(new Json(parser, depth + 1));
    }
    while (kind == JsonToken.START_OBJECT && parser.nextToken() != JsonToken.END_OBJECT) {
      String name = parser.currentName();
      parser.nextToken();
      // Parsers disagree on which repeat wins, so a reader could be shown an unchecked value.
      require(members.put(name, new Json(parser, depth + 1)) == null, "a JSON field is repeated");
    }
  }

  static Json parse(String text) {
    try (JsonParser parser = FACTORY.createParser(withoutMark(text))) {
      require(parser.nextToken() != null, "the JSON is empty");
      var value = new Json(parser, 0);
      require(parser.nextToken() == null, "there is text after the JSON");
      return value;
    } catch (IOException quotesTheText) {
      throw new Refused("it is not JSON");
    }
  }

  /** Without the byte-order mark that some editors add. */
  static String withoutMark(String text) {
    return text.startsWith("\ufeff") ? text.substring(1) : text;
  }

  /** Refuses an object with any other fields. */
  Json only(String... names) {
    require(kind == JsonToken.START_OBJECT, "expected a JSON object");
    require(Set.of(names).containsAll(members.keySet()), "a JSON field is unknown");
    return this;
  }

  /** A field that must be there, though it may be null. */
  Json get(String name) {
    return find(name).orElseThrow(() -> new Refused("the field " + name + " is missing"));
  }

  /** A field that may be left out, but that is then no null. */
  Optional<Json> find(String name) {
    require(kind == JsonToken.START_OBJECT, "expected a JSON object");
    return Optional.ofNullable(members.get(name));
  }

  /** A field that may be left out or null. */
  Optional<Json> nullable(String name) {
    return find(name).filter(value -> !value.isNull());
  }

  boolean isNull() {
    return kind == JsonToken.VALUE_NULL;
  }

  List<Json> array() {
    require(kind == JsonToken.START_ARRAY, "expected a JSON array");
    return items;
  }

  String text() {
    require(kind == JsonToken.VALUE_STRING, "expected a JSON string");
    require(StandardCharsets.UTF_8.newEncoder().canEncode(scalar), "a JSON string is not Unicode");
    return scalar;
  }

  boolean bool() {
    require(kind.isBoolean(), "expected a JSON boolean");
    return kind == JsonToken.VALUE_TRUE;
  }

  /** Unsigned. */
  long u64() {
    require(kind == JsonToken.VALUE_NUMBER_INT && scalar.matches("[0-9]{1,20}"), "expected a u64");
    var number = new BigInteger(scalar);
    require(number.bitLength() <= 64, "expected a u64");
    return number.longValue();
  }

  byte[] hex() {
    return Bytes.fromHex(text());
  }

  byte[] hex32() {
    byte[] bytes = hex();
    require(bytes.length == 32, "expected 32 bytes of hex");
    return bytes;
  }
}

package rootbook;

import static rootbook.Refused.require;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Checks that a proof shows just the walks of some paths to a root (section 7 of the spec). */
final class Proof {
  static final byte[] EMPTY_HASH = new byte[32];

  private enum Kind {
    EMPTY,
    HIDDEN,
    LEAF,
    INNER
  }

  private record Node(Kind kind, byte[] hash) {}

  record Claim(byte[] tag, byte[] asset, Optional<BigDecimal> balance) {}

  private final Cursor cursor;
  /** The turns that lead to the node being read. */
  private final BitSet turns = new BitSet();
  /** By each path in hex. */
  private final Map<String, byte[]> values = new HashMap<>();

  private Proof(byte[] proof) {
    cursor = new Cursor(proof, 'P');
  }

  /** Gives each path's value hash, or nothing where it is absent. */
  static List<Optional<byte[]>> verify(byte[] root, List<byte[]> paths, byte[] bytes) {
    require(!paths.isEmpty(), "a proof is for at least one path");
    require(paths.stream().allMatch(path -> path.length == 32), "a path is 32 bytes");
    var proof = new Proof(bytes);
    Node top = proof.read(0, paths);
    proof.cursor.finish();
    require(Arrays.equals(top.hash, root), "the proof does not lead to the root");
    return paths.stream().map(path -> Optional.ofNullable(proof.values.get(Bytes.hex(path)))).toList();
  }

  static void requireAll(byte[] root, List<Claim> claims, byte[] bytes) {
    List<Optional<byte[]>> found = verify(root, claims.stream().map(it -> Bytes.sha256(it.tag)).toList(), bytes);
    for (int at = 0; at < claims.size(); at++) {
      Claim claim = claims.get(at);
      Optional<byte[]> expected = claim.balance.map(it -> Entries.valueHash(claim.tag, it, claim.asset));
      require(found.get(at).map(Bytes::hex).equals(expected.map(Bytes::hex)), "the proof is not this balance's");
    }
  }

  static boolean bit(byte[] path, int depth) {
    return (path[depth / 8] >> (7 - depth % 8) & 1) == 1;
  }

  static byte[] leafHash(byte[] path, byte[] valueHash) {
    return new Bytes().u8(0).add(path).add(valueHash).sha256();
  }

  static byte[] innerHash(byte[] left, byte[] right) {
    return new Bytes().u8(1).add(left).add(right).sha256();
  }

  private Node read(int depth, List<byte[]> entering) {
    int number = cursor.u8();
    require(number < Kind.values().length, "a node's kind is unknown");
    Kind kind = Kind.values()[number];
    if (entering.isEmpty()) {
      require(kind == Kind.EMPTY || kind == Kind.HIDDEN, "it shows a node that no path enters");
    } else {
      require(kind != Kind.HIDDEN, "a path enters a hidden node");
    }
    return new Node(
        kind,
        switch (kind) {
          case EMPTY -> EMPTY_HASH;
          case HIDDEN -> readHidden();
          case LEAF -> readLeaf(depth);
          case INNER -> readInner(depth, entering);
        });
  }

  private byte[] readHidden() {
    byte[] hash = cursor.take(32);
    require(!Arrays.equals(hash, EMPTY_HASH), "a hidden node's hash is zeros");
    return hash;
  }

  private byte[] readLeaf(int depth) {
    byte[] path = cursor.take(32);
    for (int at = 0; at < depth; at++) {
      require(bit(path, at) == turns.get(at), "a leaf is off its path");
    }
    byte[] valueHash = cursor.take(32);
    values.put(Bytes.hex(path), valueHash);
    return leafHash(path, valueHash);
  }

  private byte[] readInner(int depth, List<byte[]> entering) {
    require(depth < 256, "an inner node is at depth 256");
    var sides = new ArrayList<Node>();
    for (boolean turn : new boolean[] {false, true}) {
      turns.set(depth, turn);
      sides.add(read(depth + 1, entering.stream().filter(it -> bit(it, depth) == turn).toList()));
    }
    boolean hasEmpty = sides.stream().anyMatch(side -> side.kind == Kind.EMPTY);
    boolean hasSubtree = sides.stream().anyMatch(it -> it.kind == Kind.HIDDEN || it.kind == Kind.INNER);
    require(!hasEmpty || hasSubtree, "an inner node parts nothing");
    return innerHash(sides.get(0).hash, sides.get(1).hash);
  }
}

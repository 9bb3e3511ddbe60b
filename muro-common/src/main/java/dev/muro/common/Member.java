package dev.muro.common;

import org.jspecify.annotations.Nullable;

/**
 * One entry of a {@link Membership}.
 *
 * @param id never reused, like {@code name}
 * @param slot the index in its site, which a new member can take over from a removed one
 * @param address where the node runs; null until it has registered, and fixed afterwards
 * @param publicKey in X.509 encoding; empty for a founder, whose key the cluster's certificate
 *     authority certifies for {@code id}, until that key is replaced
 * @param epoch that of the change which wrote this entry
 */
public record Member(
    NodeId id,
    String name,
    SiteId site,
    String siteName,
    int slot,
    @Nullable NodeAddress address,
    Bytes publicKey,
    VersionRange versions,
    MemberState state,
    long epoch) {

  public NodeInfo toNodeInfo() {
    return new NodeInfo(id, name, site, siteName);
  }

  /** Returns whether a process at {@code actualAddress} may act as this member. */
  public boolean allowsAddress(NodeAddress actualAddress) {
    return address == null || address.equals(actualAddress);
  }

  public Member withState(MemberState newState) {
    return new Member(
        id, name, site, siteName, slot, address, publicKey, versions, newState, epoch);
  }

  public Member withAddress(@Nullable NodeAddress newAddress) {
    return new Member(
        id, name, site, siteName, slot, newAddress, publicKey, versions, state, epoch);
  }

  public Member withVersions(VersionRange newVersions) {
    return new Member(
        id, name, site, siteName, slot, address, publicKey, newVersions, state, epoch);
  }

  Member withKey(Bytes newKey) {
    return new Member(id, name, site, siteName, slot, address, newKey, versions, state, epoch);
  }

  Member withEpoch(long newEpoch) {
    return new Member(
        id, name, site, siteName, slot, address, publicKey, versions, state, newEpoch);
  }

  /** Returns the entry with the higher epoch, and with the furthest revocation of the two. */
  Member merge(Member other) {
    Member newer = other.epoch > epoch ? other : this;
    MemberState furthest = other.state.compareTo(state) > 0 ? other.state : state;
    return furthest.isRevoked() ? newer.withState(furthest) : newer;
  }
}

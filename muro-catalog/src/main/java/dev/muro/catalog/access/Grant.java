package dev.muro.catalog.access;

/**
 * One privilege that {@code grantorId} has given to {@code granteeId}.
 *
 * @param columnIndex {@link #WHOLE_OBJECT}, or a column of a table or view
 */
public record Grant(
    int granteeId, int grantorId, Privilege privilege, int columnIndex, boolean isGrantable) {
  public static final int PUBLIC_ID = 0;
  public static final int WHOLE_OBJECT = -1;

  Grant withOption(boolean newOption) {
    return new Grant(granteeId, grantorId, privilege, columnIndex, newOption);
  }

  boolean isSameExceptOption(Grant other) {
    return equals(other.withOption(isGrantable));
  }
}

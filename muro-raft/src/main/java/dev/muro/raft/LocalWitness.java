package dev.muro.raft;

/**
 * Memory of a node's machine that outlasts its process. No image of a disk contains it, and a
 * reboot clears it, so it is never rolled back. It registers recovery tokens while no third site
 * runs.
 */
public interface LocalWitness {
  /** For a machine without such memory. */
  LocalWitness NONE =
      new LocalWitness() {
        @Override
        public boolean tryRegister(long registrationId) {
          return false;
        }

        @Override
        public boolean tryRevoke(long registrationId) {
          return false;
        }

        @Override
        public boolean isRegistered(long registrationId) {
          return false;
        }
      };

  boolean tryRegister(long registrationId);

  /** Returns whether no later process will find {@code registrationId}. */
  boolean tryRevoke(long registrationId);

  /** Returns whether an earlier process has left {@code registrationId} registered. */
  boolean isRegistered(long registrationId);
}

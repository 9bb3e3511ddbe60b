package dev.muro.catalog.access;

import com.ongres.stringprep.Tables;
import java.text.Normalizer;
import java.util.Arrays;

/**
 * Prepares a password as PostgreSQL and libpq do. Unlike RFC 4013, they check the characters before
 * the normalization, and use a password that fails the check as it is.
 */
final class SaslPrep {
  private SaslPrep() {}

  static String preparePassword(String password) {
    int[] mapped =
        password
            .codePoints()
            .map(codePoint -> Tables.prohibitionNonAsciiSpace(codePoint) ? ' ' : codePoint)
            .filter(codePoint -> !Tables.mapToNothing(codePoint))
            .toArray();
    return mapped.length == 0
            || Arrays.stream(mapped).anyMatch(SaslPrep::isProhibited)
            || hasInvalidDirection(mapped)
        ? password
        : Normalizer.normalize(new String(mapped, 0, mapped.length), Normalizer.Form.NFKC);
  }

  private static boolean isProhibited(int codePoint) {
    return Tables.prohibitionAsciiControl(codePoint)
        || Tables.prohibitionNonAsciiControl(codePoint)
        || Tables.prohibitionPrivateUse(codePoint)
        || Tables.prohibitionNonCharacterCodePoints(codePoint)
        || Tables.prohibitionSurrogateCodes(codePoint)
        || Tables.prohibitionInappropriatePlainText(codePoint)
        || Tables.prohibitionInappropriateCanonicalRepresentation(codePoint)
        || Tables.prohibitionChangeDisplayProperties(codePoint)
        || Tables.prohibitionTaggingCharacters(codePoint)
        || Tables.unassignedCodePoints(codePoint);
  }

  private static boolean hasInvalidDirection(int[] codePoints) {
    return Arrays.stream(codePoints).anyMatch(Tables::bidirectionalPropertyRorAL)
        && (Arrays.stream(codePoints).anyMatch(Tables::bidirectionalPropertyL)
            || !Tables.bidirectionalPropertyRorAL(codePoints[0])
            || !Tables.bidirectionalPropertyRorAL(codePoints[codePoints.length - 1]));
  }
}
